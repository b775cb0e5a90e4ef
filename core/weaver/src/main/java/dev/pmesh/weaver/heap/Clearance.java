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

  /**
   * Once {@link #mayStamp} has said yes: the number of {@link #labelOfWrites}, joined with the
   * label of the mark's. Zero if there is none.
   */
  int numberOver(int old);

  /**
   * Lets the fast paths pass the marks or summaries that are like this one, if their label
   * {@linkplain #hasRead was read}.
   */
  void admit(long mark, Legend legend);

  /**
   * A number that the fast paths pass on this thread alone, or zero. It is for the array of a cell
   * whose stamps have all been read.
   */
  int ownSummaryFor(Cell cell);

  /** That of this thread's request, or in no zone, of the last that it served. */
  @Nullable HashRange latestRange();

  /** Stamps a field as one of an object of this request's own. False if the object is not. */
  boolean writeOwn(Object holder, long shadow, Site site);

  /** Whether the policy does not exempt the site, so that its stamp need not name it. */
  boolean isLiable(Site site);
}
