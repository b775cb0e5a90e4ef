package dev.pmesh.spring;

final class Policies {
  static final String DATING =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        profiles: {kind: service, carrier: true}
        ranker: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        "t-*": {kind: topic, carrier: true}
        visitors: {kind: sink, purposes: [ads]}
      sources:
        visitors: []
        route:GET /name: []
        route:GET /faith: []
        job: []
        scheduled: []
        edit-faith: [religion]
      """;

  private Policies() {}
}
