# The input of `kopra deploy render`: 1, 3 or 5 sites, each with its nodes' names and addresses.
sites:
  a:
    a1: a1.example.net:7400
    a2: a2.example.net:7400
  b:
    b1: b1.example.net:7400
    b2: b2.example.net:7400
  c:
    c1: c1.example.net:7400
    c2: c2.example.net:7400
# Optional. Each node keeps its data in a subdirectory with its name.
data_directory: /var/lib/kopra
