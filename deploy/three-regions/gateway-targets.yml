- labels: { region: eu }
  targets: [eu-gateway-1.example.net:4451]
- labels: { region: us }
  targets: [us-gateway-1.example.net:4451]
- labels: { region: ap }
  targets: [ap-gateway-1.example.net:4451]
