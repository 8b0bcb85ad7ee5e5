ARG GO_IMAGE=docker.io/library/golang:1.26

FROM ${GO_IMAGE} AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
# The context includes .git, from which Go takes the version.
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /image/usr/local/bin/tierkv ./cmd/tierkv \
    && install -D -m 0644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt \
    && install -d -m 1777 /image/tmp \
    && install -d -o 65532 -g 65532 /image/var/lib/tierkv

FROM scratch
COPY --from=build /image /
USER 65532:65532
ENV PATH=/usr/local/bin TIERKV_DATA_DIR=/var/lib/tierkv/data
VOLUME /var/lib/tierkv
EXPOSE 7401 7431 7461
ENTRYPOINT ["tierkv"]
CMD ["--help"]
