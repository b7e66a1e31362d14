# The same image as scripts/image builds, for a container engine.
FROM rust:1-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --bin keyturn \
 && mkdir /image && scripts/image-root target/release/keyturn /image

FROM scratch
COPY --from=build /image /
USER 65532:65532
ENV HOME=/var/lib/keyturn
WORKDIR /var/lib/keyturn
VOLUME /var/lib/keyturn
ENTRYPOINT ["/usr/local/bin/keyturn"]
