# From the repository root: docker build -f deploy/Dockerfile -t kavrel .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETARCH
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -o /out/kavrel ./cmd/kavrel && mkdir /out/data

FROM scratch
COPY --from=build /out/kavrel /usr/local/bin/kavrel
COPY --from=build --chown=65532:65532 /out/data /data
USER 65532:65532
# Commands run inside the container: docker exec NAME kavrel status
ENV PATH=/usr/local/bin KAVREL_DATA_DIR=/data KAVREL_METRICS_ADDR=:13001
VOLUME /data
EXPOSE 9000 11000 13001
ENTRYPOINT ["kavrel"]
CMD ["server"]
