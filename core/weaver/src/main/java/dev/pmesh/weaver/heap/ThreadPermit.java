package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Watch;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a thread's {@link Permit} true. A slow path grants it, and any change of the thread's zone
 * or label withdraws it. {@link Linkage} makes it a subclass of the copy.
 *
 * <p>Other threads only withdraw, under this object's lock. The owner notes the version before it
 * asks what it holds, and grants only if that is still the version.
 */
@SuppressWarnings("ReferenceEquality") // A label that has not risen is the same object.
final class ThreadPermit extends Permit implements Clearance, Watch.Watcher {
  private static final int MAX_SHADOWS = 16;
  private static final int LEAST_RESERVED = 32;
  private static final int MOST_RESERVED = 4096;

  private static final ThreadLocal<@Nullable ThreadPermit> OWN = new ThreadLocal<>();

  private final long thread = Dispatch.thread();
  private volatile int version;

  /** The version at which it last held a label in no zone. */
  private int refused = -1;

  /** Those that may name this thread. */
  private final @Nullable Shadow[] shadows = new Shadow[MAX_SHADOWS];

  private int shadowCount;
  private @Nullable Zone zone;
  private @Nullable Label label;
  private long request;
  private int number;

  /** The join of what it has read since {@link #reader} was set. */
  private Label read = Label.PUBLIC;

  /** What {@link #birth} says. */
  private Shadows.@Nullable Birth born;

  /** The last change of an object's shadow to one of {@link #born}, which the next may repeat. */
  private Shadows.@Nullable Carried carried;

  private boolean hasWritten;

  /** The one that {@link #stamped} and {@link #span} are of. */
  private @Nullable HashRange range;

  /** The last that it had, also in no zone. */
  private @Nullable HashRange lastRange;

  private @Nullable OwnSummaries summaries;

  /** Whether those were looked for and cleared since {@link #reader} was set. */
  private boolean hasFreshSummaries;

  private ThreadPermit() {}

  static ThreadPermit current() {
    long id = Dispatch.thread();
    return Dispatch.permitOf(id) instanceof ThreadPermit shown && shown.thread == id
        ? shown
        : showOwn();
  }

  private static ThreadPermit showOwn() {
    ThreadPermit own = OWN.get();
    if (own == null || own.thread != Dispatch.thread()) {
      own = new ThreadPermit();
      OWN.set(own);
    }
    Dispatch.show(own.thread, own);
    return own;
  }

  /** Whether the permit holds, or could be granted. */
  boolean isGranted() {
    return writer == thread || (refused != version && grant());
  }

  private boolean grant() {
    if (!ContextChanges.areAllSeen() || !Watch.begin(this)) {
      return false;
    }
    // To begin may end an earlier watch. The second call waits for a rise that is under way.
    int seen = version;
    if (!Watch.begin(this)) {
      return false;
    }
    Zone now = Custody.peekZone();
    Label held = Actor.labelHeld(now);
    if (held != null && (now == null || Initialisation.unfed() != null)) {
      refused = now == null ? seen : refused;
      return false;
    }
    long asking = Actor.request(now);
    liable = now == null ? null : Liability.under(now.gate().lastPolicy());
    if (asking != request || held != label) {
      request = asking;
      label = held;
      beginAnew(now);
    }
    if (birth != null) {
      birth.liable = liable;
    }
    marks = now != null && HeaderStamps.areInUse();
    blank = held == null;
    forgetTheWritten();
    hasWritten = false;
    synchronized (this) {
      if (version == seen) {
        zone = now;
        writer = thread;
        name(birth, true);
      }
      return version == seen;
    }
  }

  private void beginAnew(@Nullable Zone now) {
    var own = new Shadows.Birth(requireNonNullElse(label, Label.PUBLIC), request, thread);
    born = now == null ? null : own;
    birth = now == null ? null : new Shadow(new Shadows.Content(null, own), label == null, true);
    carried = null;
    lastRange = range == null ? lastRange : range;
    range = now == null ? null : HashRange.find(now);
    earlier = range == null ? 0 : (long) range.reserved() << Dispatch.hashAt();
    number = 0;
    next = 0;
    reach(0);
  }

  /** It needs the lock. */
  private void name(@Nullable Shadow shadow, boolean asWriter) {
    if (shadow == null) {
      return;
    }
    int at = 0;
    while (at < shadowCount && shadows[at] != shadow) {
      at++;
    }
    if (at < MAX_SHADOWS) {
      shadows[at] = shadow;
      shadowCount = Math.max(shadowCount, at + 1);
      if (asWriter) {
        shadow.writer = Thread.currentThread();
      } else {
        shadow.reader = Thread.currentThread();
      }
    }
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Every update has the lock.
  public synchronized void lapse() {
    version++;
    writer = reader = NOBODY;
    zone = null;
    carried = null; // It names a class.
    for (int i = 0; i < shadowCount; i++) {
      Shadow shadow = requireNonNull(shadows[i]);
      shadow.writer = shadow.reader = null;
      shadows[i] = null;
    }
    shadowCount = 0;
    forgetTheWritten();
  }

  /** As {@link #lapse}, on its own thread. */
  void lapseIfGranted() {
    if (writer != NOBODY || refused == version) {
      lapse();
    }
  }

  @Override
  public void recount() {
    if (reader != NOBODY || thread != Dispatch.thread()) {
      withdrawReads();
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Every update has the lock.
  private synchronized void withdrawReads() {
    version++;
    reader = NOBODY;
    for (int i = 0; i < shadowCount; i++) {
      requireNonNull(shadows[i]).reader = null;
    }
  }

  @Override
  public boolean hasRead(Label written) {
    return reader == thread && (read == written || read.covers(written));
  }

  @Override
  public boolean covers(Label written) {
    boolean granted = isGranted() && zone != null && !Label.PUBLIC.covers(written);
    int seen = version;
    if (!Custody.covers(written)) {
      return false;
    }
    if (granted && Initialisation.unfed() == null) {
      Label more = reader == thread ? read.join(written) : written;
      synchronized (this) {
        if (version == seen && writer == thread) {
          if (reader != thread) {
            ownTo = lastTo = otherTo = NO_ROW;
            hasFreshSummaries = false;
            lastShadow = null;
            hasACrowd = false;
          }
          read = more;
          reader = thread;
          admitItsOwn();
        }
      }
    }
    return true;
  }

  /** False if it has none, or has no permit. */
  boolean readItsOwnLabel() {
    Label own = isGranted() ? label : null;
    if (own == null || !(hasRead(own) || covers(own))) {
      return false;
    }
    synchronized (this) {
      admitItsOwn();
    }
    return true;
  }

  /** Lets the fast paths pass all that it makes, if it has read its label. It needs the lock. */
  private void admitItsOwn() {
    if (label != null && writer == thread && hasRead(label)) {
      name(birth, false);
      if (number != 0 && span != 0 && ownTo == NO_ROW) {
        hasACrowd |= label.singledOut() != label;
        admit(stamped, span, true);
      }
    }
  }

  @Override
  public void admit(long mark, Legend legend) {
    if (!hasRead(legend.label)) {
      return;
    }
    boolean isOfACrowd = legend.label.singledOut() != legend.label;
    hasACrowd |= isOfACrowd;
    long least =
        mark >> Headers.SHOWN_AT << Headers.SHOWN_AT | (long) legend.first << Dispatch.hashAt();
    long codes = legend.settled(Memory.LINKED.hashOf(mark));
    // What is found by a key in another request's map is no aggregate.
    boolean isOwn =
        least == stamped || (least == (long) number << Headers.NUMBER_AT && !isOfACrowd);
    admit(least, codes << Dispatch.hashAt(), isOwn && number != 0);
  }

  private void admit(long least, long reach, boolean isOwn) {
    if (isOwn) {
      ownFrom = least + BIAS;
      ownTo = reach + BIAS;
      return;
    }
    if (least + BIAS != lastFrom) {
      otherFrom = lastFrom;
      otherTo = lastTo;
    }
    lastFrom = least + BIAS;
    lastTo = reach + BIAS;
  }

  @Override
  public int ownSummaryFor(Cell cell) {
    if (reader != thread) {
      return 0;
    }
    if (!hasFreshSummaries) {
      hasFreshSummaries = true;
      summaries = summaries == null ? OwnSummaries.take() : summaries;
      if (summaries != null) {
        summaries.clear();
      }
    }
    OwnSummaries own = summaries;
    if (own == null || !(cell.hasTheSummary(own.number) || own.add(cell))) {
      return 0;
    }
    admit(Headers.SUMMARY | (long) own.number << Headers.NUMBER_AT, Headers.SHOWN, false);
    return own.number;
  }

  @Override
  public @Nullable HashRange latestRange() {
    Zone now = Custody.peekZone();
    return now != null ? HashRange.of(now) : range != null ? range : lastRange;
  }

  /** Lets the fast paths pass the shadow, if each of its labels was read. Says whether it did. */
  boolean admit(Shadow shadow) {
    Shadows.Content content = (Shadows.Content) shadow.content;
    Shadows.Birth made = content.birth();
    if (reader != thread || (made != null && !hasRead(made.label()))) {
      return false;
    }
    for (Stamp each = content.stamps(); each != null; each = each.next()) {
      if (!hasRead(each.label())) {
        return false;
      }
    }
    lastShadow = shadow;
    if (made != null
        && made.thread() == thread
        && made.request() == request
        && shadowCount < MAX_SHADOWS - 1) {
      synchronized (this) {
        if (reader == thread) {
          name(shadow, false);
        }
      }
    }
    return true;
  }

  @Override
  public @Nullable Label labelOfWrites() {
    return isGranted() ? label : Actor.labelOfWrites(Custody.peekZone());
  }

  @Override
  public long request() {
    return writer == thread ? request : Actor.request(Custody.peekZone());
  }

  /** Stamps the array, and remembers it if that is in a cell. */
  void write(Object array, int site) {
    boolean granted = isGranted();
    int seen = version;
    Stamps.write(array, Site.numbered(site));
    if (granted && version == seen && writer == thread && !Dispatch.isWritable(array)) {
      written[site & (WRITTEN - 1)] = array;
      writtenAt[site & (WRITTEN - 1)] = site;
      hasWritten = true;
    }
  }

  private void forgetTheWritten() {
    if (hasWritten) {
      Arrays.fill(written, null);
    }
  }

  @Override
  public boolean writeOwn(Object holder, long at, Site site) {
    Shadows.Birth own = isGranted() ? born : null;
    while (own != null && Memory.LINKED.reference(holder, at) instanceof Shadow old) {
      Shadows.Birth made = ((Shadows.Content) old.content).birth();
      // Two threads could lose each other's entries in the list.
      if (made == null || made.thread() != thread || made.request() != request || !isLiable(site)) {
        return false;
      }
      if (made == own) {
        Shadows.list(holder, at, site.part);
        letWrite(old);
        return true;
      }
      if (shadowCount == MAX_SHADOWS) {
        return false;
      }
      if (Memory.LINKED.replace(holder, at, old, carry(holder, at, old))) {
        Shadows.clearTheList(holder, at);
      }
    }
    return false;
  }

  /** A shadow with this thread's birth, in which the listed fields keep their label as stamps. */
  private Shadow carry(Object holder, long at, Shadow old) {
    Shadows.Layout layout = Shadows.layout(holder, at);
    int listed = Memory.LINKED.number(holder, layout.list);
    Shadows.Carried last = carried;
    if (last != null && last.from() == old && last.layout() == layout && last.listed() == listed) {
      return (Shadow) last.to();
    }
    Stamp stamps = layout.stamps((Shadows.Content) old.content, listed);
    Shadow to =
        stamps == null
            ? requireNonNull(birth)
            : new Shadow(new Shadows.Content(stamps, born), false, false);
    carried = new Shadows.Carried(old, layout, listed, to);
    return to;
  }

  private void letWrite(Shadow own) {
    own.liable = liable;
    if (own.writer == null && shadowCount < MAX_SHADOWS) {
      synchronized (this) {
        if (writer == thread) {
          name(own, true);
        }
      }
    }
  }

  @Override
  public boolean isLiable(Site site) {
    Zone own = zone;
    boolean[] known = liable;
    if (known == null || own == null) {
      return known == null;
    }
    if (site.number >= 0 && site.number < known.length && known[site.number]) {
      return true;
    }
    Policy policy = own.gate().lastPolicy();
    liable = Liability.learn(policy, site);
    return !site.isExemptUnder(policy);
  }

  @Override
  public boolean mayStamp(long mark, boolean hasKeys) {
    Zone own = isGranted() && marks ? zone : null;
    HashRange known = own == null ? null : HashRange.find(own);
    int offset =
        known == null
            ? -1
            : known.offsetOf(Memory.LINKED.hashOf(mark), HeaderStamps.numberOf(mark));
    if (known == null
        || offset < 0
        || !use(known)
        || (hasKeys && offset < earlier >> Dispatch.hashAt())) {
      return false;
    }
    // Another thread of the request may have made it.
    long all = (long) known.reserved() << Dispatch.hashAt();
    next = next < span ? next : all;
    reach(all);
    return true;
  }

  @Override
  public int numberOver(int old) {
    if (old == Headers.BLANK || old == number) {
      return number;
    }
    HashRange own = requireNonNull(range);
    Label before = own.labelOf(old);
    Label now = own.labelOf(number);
    if (now.covers(before)) {
      return number;
    }
    return before.covers(now) ? old : own.numberOf(before.join(now));
  }

  /** Its request's marks now reach so far. */
  private void reach(long all) {
    span = all;
    writtenFrom = stamped + BIAS;
    writtenTo = all + BIAS;
    if (ownFrom == writtenFrom && ownTo != NO_ROW && all != 0) {
      ownTo = writtenTo;
    }
  }

  /** False if its label can have no number. */
  private boolean use(HashRange now) {
    if (now != range) {
      range = now;
      number = 0;
      earlier = next = 0;
      reach(0);
    }
    if (number == 0) {
      number = label == null ? Headers.BLANK : now.numberOf(label);
      long first = (long) now.first << Dispatch.hashAt();
      stamped = (long) number << Headers.NUMBER_AT | first;
      unstamped = (long) Headers.BLANK << Headers.NUMBER_AT | first;
      marks = number != 0;
      reach(span);
    }
    return marks;
  }

  /** The mark for a new object, or zero if it is to have none. */
  long nextMark() {
    Zone own = isGranted() && marks ? zone : null;
    if (own == null) {
      return 0;
    }
    if (next >= span) {
      HashRange now = HashRange.of(own);
      if (!use(now)) {
        return 0;
      }
      int before = now.reserved();
      int all = now.reserve(Math.min(MOST_RESERVED, Math.max(LEAST_RESERVED, before / 2)));
      // When a request has used its range up, its hash codes come round again.
      next = all == before ? 0 : (long) before << Dispatch.hashAt();
      reach((long) all << Dispatch.hashAt());
      if (all == 0) {
        return 0;
      }
    }
    long mark = unstamped + next;
    next += 1L << Dispatch.hashAt();
    return mark;
  }
}
