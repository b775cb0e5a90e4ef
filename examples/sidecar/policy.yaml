purposes: [matchmaking, ads, support]

categories:
  religion: {owner: privacy, allow: [matchmaking, support]}

destinations:
  # In Java, with an enforcer inside
  gateway: {kind: service, carrier: true}
  matcher: {kind: service, purposes: [matchmaking]}
  ads:     {kind: service, purposes: [ads]}

  # Behind sidecars. The job starts clean each time, and has one label for its run.
  model:    {kind: service, purposes: [matchmaking]}
  affinity: {kind: service, purposes: [matchmaking], stateless: true, one_label: true}
  review:   {kind: service, purposes: [matchmaking]}
  campaign: {kind: service, purposes: [ads]}

  edits:            {kind: topic, carrier: true}
  scores:           {kind: topic, carrier: true}
  members:          {kind: table, carrier: true}
  "own_affinity_*": {kind: table, carrier: true}
  audience:         {kind: table, purposes: [ads]}
  "log:matcher":    {kind: sink, purposes: [matchmaking]}
  "log:gateway":    {kind: sink, purposes: [support]}

sources:
  route:browse:     []
  route:edit-faith: [religion]
  members:          []
  members.faith:    [religion]
