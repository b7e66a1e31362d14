//! A Keyturn node: sockets, disks, timers and the HTTP API.
