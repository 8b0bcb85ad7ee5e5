# /etc/tierkv/node.yaml. The keys are the flags of `tierkv node`. Only address and zone differ between machines.
address: node1.example.com:7401
zone: zone-a
join: [node1.example.com:7401, node2.example.com:7401, node3.example.com:7401]

listen-address: 0.0.0.0:7401
resp-address: 0.0.0.0:7431
http-address: 0.0.0.0:7461
tls-ca: /etc/tierkv/ca.crt
tls-cert: /etc/tierkv/node.crt
tls-key: /etc/tierkv/node.key

memory-limit: 4GiB

s3-bucket: REPLACE
s3-region: REPLACE
s3-access-key: REPLACE
s3-secret-key: REPLACE
