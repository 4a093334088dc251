FROM golang:1.26-bookworm AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
# __BLST_PORTABLE__ selects the BLS assembly at run time, so the image also runs on processors without ADX.
RUN CGO_CFLAGS="-O2 -D__BLST_PORTABLE__" go build -trimpath -o /bucketchain ./cmd/bucketchain

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /bucketchain /usr/local/bin/bucketchain
RUN useradd --uid 10001 --home-dir /node --create-home bucketchain
USER 10001
# Mount the node's directory here: config.toml, keys.json, the network's files and data/.
WORKDIR /node
EXPOSE 7400 7480
ENTRYPOINT ["bucketchain"]
