package dev.pmesh.checker;

/** The members who withdrew before a run. They can be millions, so no history lists them. */
public interface Withdrawn {
  Withdrawn NOBODY = (member, purpose) -> false;

  boolean from(long member, String purpose);
}
