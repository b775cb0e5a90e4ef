package dev.pmesh.enforcer.spi;

/** The {@linkplain dev.pmesh.enforcer.Zone#owner owner} of work on a batch of inputs. */
public interface Divisible {
  /**
   * Has the inputs come member by member from now on, and these again if the work fails.
   *
   * @return false if they are one member's already
   */
  boolean divide();
}
