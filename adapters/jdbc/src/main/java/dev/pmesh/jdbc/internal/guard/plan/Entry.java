package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.policy.Subjects;

/**
 * One run of a statement. A batch has several, each with members of its own.
 *
 * @param members those whose data may be in the values
 * @param strangers which of its rows that gives other members' data, once it is planned
 */
public record Entry(Parameters values, Subjects members, Strangers strangers) {
  public Entry(Parameters values, Subjects members) {
    this(values, members, Strangers.NONE);
  }
}
