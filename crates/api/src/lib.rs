//! The requests and answers of Keyturn's HTTP API.
