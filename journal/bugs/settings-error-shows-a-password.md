# A slip in `config.toml` printed a password

**Found by** a tester of operators' tools.

**How it showed.** A missing comma in `mend_from` put that line, with the password in its URL, into the node's log and into each command's error.

**Cause.** The parser's error quotes the line.

**Fix.** The error gives the line's number and the parser's message. That message can itself quote a value, so whatever is quoted before an `@` is cut out.

**Test.** `a_slip_in_the_settings_is_placed_and_shows_no_password`.
