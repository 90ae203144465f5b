- labels: { region: eu }
  targets: [eu-hub-1.example.net:9443, eu-hub-2.example.net:9443, eu-edge-1.example.net:9443]
- labels: { region: us }
  targets: [us-hub-1.example.net:9443, us-hub-2.example.net:9443, us-edge-1.example.net:9443]
- labels: { region: ap }
  targets: [ap-hub-1.example.net:9443, ap-hub-2.example.net:9443, ap-edge-1.example.net:9443]
