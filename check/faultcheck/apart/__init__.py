"""A run on separate machines, which share nothing but a plan and the time."""
