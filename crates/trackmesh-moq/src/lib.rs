//! Gateway between Media over QUIC clients and a trackmesh relay.
