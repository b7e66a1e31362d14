"""Injects faults into a network on this machine."""
