package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.policy.Label;
import org.jspecify.annotations.Nullable;

/** What the slow paths ask of this thread's {@link ThreadPermit}, which they cannot name. */
interface Clearance {
  /** Whether to read a stamp with this label would change nothing, not even a count of reads. */
  boolean hasRead(Label label);

  /** As {@link Custody#covers}, and {@link #hasRead} may then say so too. */
  boolean covers(Label label);

  /** As {@link Actor#labelOfWrites}. */
  @Nullable Label labelOfWrites();

  /** As {@link Actor#request}. */
  long request();

  /** Whether the {@linkplain Headers mark} is of this request's, and may take its label. */
  boolean mayStamp(long mark, boolean hasKeys);

  /** The number of {@link #labelOfWrites}, once {@link #mayStamp} has said yes. */
  int number();

  /** Lets the fast paths pass a label's number, if the label {@linkplain #hasRead was read}. */
  void admit(int number);

  /** Stamps a field as one of an object of this request's own. False if the object is not. */
  boolean writeOwn(Object holder, long shadow, Site site);

  /** Whether the policy does not exempt the site, so that its stamp need not name it. */
  boolean isLiable(Site site);
}
