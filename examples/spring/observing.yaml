# The policy while plain, trial and enforcing instances share their stores. See docs/adopting.md.
purposes: [matchmaking, ads]
categories:
  profile: {owner: product, allow: ["*"]}
  profile.religion: {owner: privacy, allow: [matchmaking]}
destinations:
  profiles: {kind: service, carrier: true}
  ad-server: {kind: sink, purposes: [ads]}
  "log:profiles": {kind: sink, purposes: [ads]}
  "trial:profiles": {kind: sink, purposes: [matchmaking], observe: true}
  "unguarded:profiles.*": {kind: sink, purposes: [matchmaking], observe: true}
  member: {kind: table, carrier: true}
  viewed_value: {kind: table, carrier: true}
  visit: {kind: table, purposes: [ads]}
  profile-views: {kind: topic, carrier: true}
sources:
  ad-server: []
  "route:POST /members": [profile]
  "route:/members#faith": [profile.religion]
  "route:GET /members/{id}/*": []
  "route:GET /visits": []
  "route:GET /viewed": []
  "table:member": [profile]
  "table:member.faith": [profile.religion]
  "table:viewed_value": [profile.religion]
  "table:visit": []
  "topic:profile-views": [profile.religion]
