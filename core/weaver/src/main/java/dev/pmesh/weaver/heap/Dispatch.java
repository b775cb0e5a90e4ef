package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** The slow paths of {@link Hooks}. {@link Linkage} makes it a subclass of the copy. */
final class Dispatch extends Hooks implements Memory {
  Dispatch() {
    super(Sealed.class);
  }

  static long thread() {
    return threadId();
  }

  static Permit permitOf(long thread) {
    return permitAt(thread);
  }

  static void show(long thread, Permit permit) {
    showPermit(thread, permit);
  }

  static int hashAt() {
    return HASH_AT;
  }

  @Override
  public boolean hasRoomForMarks() {
    return NUMBER_BITS != 0;
  }

  @Override
  public boolean markAsNew(Object holder) {
    long mark = mayBeStamped(holder) || ordersByUse(holder) ? 0 : ThreadPermit.current().nextMark();
    if (mark != 0) {
      markIfUnmarked(holder, mark);
    }
    return mark != 0;
  }

  @Override
  public long mark(Object holder) {
    return Math.max(0, markOrSummary(holder));
  }

  @Override
  public long markOrSummary(Object holder) {
    long header = header(holder);
    VarHandle.loadLoadFence();
    if (!isMoved(header)) {
      return markIn(header);
    }
    return Births.mayHaveAMark(holder.getClass()) ? markUnderALock(holder) : 0;
  }

  @Override
  public void summarise(Object array, int number) {
    long hash = (long) System.identityHashCode(array) << HASH_AT;
    replaceMark(array, hash, number, SUMMARY);
  }

  @Override
  public int hashOf(long mark) {
    return hashIn(mark);
  }

  @Override
  public boolean remark(Object holder, long old, int number, long flags) {
    return replaceMark(holder, old, number, flags);
  }

  @Override
  public boolean needsNoRead(Object holder) {
    return isReadableByKey(holder);
  }

  @Override
  public boolean needsNoWrite(Object holder) {
    return isWritableByKey(holder);
  }

  @Override
  public Clearance clearance() {
    return ThreadPermit.current();
  }

  @Override
  public void lapse() {
    ThreadPermit.current().lapseIfGranted();
  }

  @Override
  public Shadows.@Nullable Content content(Object holder, long shadow) {
    Shadow own = (Shadow) rawReference(holder, shadow);
    VarHandle.loadLoadFence();
    return own == null ? null : (Shadows.Content) own.content;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // It asks whether the shadow has changed.
  public boolean replaceContent(
      Object holder, long shadow, Shadows.@Nullable Content old, Shadows.Content content) {
    Shadow own = (Shadow) rawReference(holder, shadow);
    return (own == null ? null : own.content) == old
        && rawReplace(holder, shadow, own, new Shadow(content, false, false));
  }

  @Override
  public void setNumber(Object holder, long offset, int value) {
    rawPutInt(holder, offset, value);
    VarHandle.storeStoreFence();
  }

  @Override
  protected @Nullable Permit onNoPermit() {
    ThreadPermit own = ThreadPermit.current();
    return own.isGranted() ? own : null;
  }

  @Override
  protected boolean onOwnLabel() {
    return ThreadPermit.current().readItsOwnLabel();
  }

  @Override
  protected void onBirth(Object holder) {
    long mark = ThreadPermit.current().nextMark();
    if (mark != 0) {
      markNew(holder, mark);
    }
  }

  @Override
  protected void onAdopt(Object result, boolean withGroups) {
    Backing.of(result.getClass()).adopt(result);
    if (withGroups && result instanceof Map<?, ?> groups && mark(groups) != 0) {
      for (Object group : groups.values()) {
        adopt(group);
      }
    }
  }

  @Override
  protected @Nullable MethodHandle onLinkField(MethodType shape, String field) {
    MethodHandle own = ShadowWeaver.barrier(shape, field);
    Class<?> owner = shape.parameterType(0);
    if (own == null && Shadows.find(owner, Type.getInternalName(owner), field) != Shadows.NONE) {
      watch(field.hashCode()); // To list a field does not note its name.
    }
    return own;
  }

  @Override
  public void start() {
    switchOn();
  }

  @Override
  public boolean isHashed(Object holder) {
    return mayHaveAHash(holder);
  }

  @Override
  public void listAsPlain(Class<?> type, long link) {
    knowAsPlain(type, link);
  }

  @Override
  public boolean isOrderedByUse(Object holder) {
    return ordersByUse(holder);
  }

  @Override
  public void watch(int name) {
    noteStamped(name);
  }

  @Override
  public void watchKinds(int kinds) {
    noteCells(kinds);
  }

  @Override
  public void watchShown(int kinds) {
    noteShown(kinds);
  }

  @Override
  public long offset(Class<?> type, String field) {
    try {
      return rawOffset(type, field);
    } catch (InternalError noSuchField) {
      return Shadows.NONE;
    }
  }

  @Override
  public boolean replace(Object holder, long offset, @Nullable Object old, Object value) {
    return rawReplace(holder, offset, old, value);
  }

  @Override
  public int number(Object holder, long offset) {
    return rawInt(holder, offset);
  }

  @Override
  public long offset(Field field) {
    return rawOffset(field);
  }

  @Override
  public @Nullable Object reference(Object holder, long offset) {
    return rawReference(holder, offset);
  }

  @Override
  public Class<?> define(Class<?> neighbour, byte[] file) {
    return rawClass(neighbour, file);
  }

  @Override
  public Object instantiate(Class<?> type, long firstAt, Object first, long secondAt, Object second)
      throws InstantiationException {
    return rawPair(type, firstAt, first, secondAt, second);
  }

  @Override
  protected void onReadField(Object holder, int name) {
    Actor.takeField(Stamps.ofAll(holder), name);
  }

  @Override
  protected void onReadShadow(Object holder, Shadow shadow, int name) {
    ThreadPermit own = ThreadPermit.current();
    if (!own.admit(shadow)) {
      Shadows.Content content = (Shadows.Content) shadow.content;
      Actor.takeField(content.birth() == null ? content.stamps() : Stamps.ofAll(holder), name);
    }
  }

  @Override
  protected void onWriteField(Object holder, @Nullable Object value, int site) {
    if (value instanceof Sealed) {
      Legends.stored(value);
    } else {
      Stamps.writeField(holder, value, (FieldSite) Site.numbered(site));
    }
  }

  @Override
  protected void onRead(Object holder) {
    Stamps.read(holder, true);
  }

  @Override
  protected void onReadAgain(Object array) {
    Actor.take(Stamps.inTheTable(array));
  }

  @Override
  protected void onReadArgument(Object argument) {
    Backing.readThrough(argument);
  }

  @Override
  protected void onWriteArray(Object array, @Nullable Object value, int site) {
    if (!(value instanceof Sealed)) {
      ThreadPermit.current().write(array, site);
    }
    if (value != null && mark(array) == 0) {
      Legends.stored(value);
    }
  }

  @Override
  protected void onStore(Object value) {
    Legends.stored(value);
  }

  @Override
  protected void onWriteArgument(Object argument, int site) {
    Backing.writeThrough(argument, Site.numbered(site));
  }

  @Override
  protected Object onSerialisable(Object bridged, Object plain, int site) {
    return ((Closure) Site.numbered(site)).wrap(bridged, plain);
  }

  @Override
  protected void onReadInJdk(Object container) {
    Stamps.read(container, false);
  }

  @Override
  protected void onReadWrapperInJdk(Object wrapper) {
    Backing.of(wrapper.getClass()).pass(wrapper);
  }

  @Override
  protected void onSerialise(Object value) {
    Actor.pass(Stamps.ofAll(value));
  }

  @Override
  protected void onReadKeyInJdk(Object map, @Nullable Object key) {
    Stamps.readKey(map, key, false);
  }

  @Override
  protected void onReadReflected(Field field, @Nullable Object holder) {
    Shadows.Layout own = layoutFor(field, holder);
    if (own == null || holder == null) {
      if (isStamped(field.getName().hashCode())) {
        ReflectedFields.read(field, holder);
      }
    } else if (rawReference(holder, own.shadow) instanceof Shadow shadow
        && !isFieldReadable(shadow)
        && !wasRead(shadow)
        && !ThreadPermit.current().admit(shadow)) {
      ReflectedFields.read(field, holder);
    }
  }

  @Override
  protected MethodHandle onAccessor(MethodHandle plain) {
    return FieldHandles.withBarrier(plain);
  }

  @Override
  protected Runnable onLend(Object argument, int terms, int site, @Nullable Object others) {
    return Loan.of(argument, terms, Site.numbered(site), (Loan) others);
  }

  @Override
  protected void onInvokeNative(Member method) {
    NativeCall.byReflection(method);
  }

  @Override
  protected void onShow(Object argument, int site) {
    Shown.show(argument, Site.numbered(site));
  }

  @Override
  protected void onReflected(Object value, Member source) {
    ReflectedFields.handOut(value, source);
  }

  @Override
  protected void onTakeInJdk(Object item, Object container) {
    Shown.taken(container, item);
  }

  @Override
  protected void onWriteInJdk(Object container) {
    Shown.written(container);
  }

  @Override
  protected void onWriteKeyInJdk(Object map, @Nullable Object key) {
    Shown.written(map, key);
  }

  @Override
  protected void onWriteReflected(Field field, @Nullable Object holder) {
    Shadows.Layout own = layoutFor(field, holder);
    if (own != null
        && holder != null
        && !Modifier.isFinal(field.getModifiers())
        && rawReference(holder, own.shadow) instanceof Shadow shadow
        && isOwn(shadow)
        && (isLiable(shadow, own.byReflection.number)
            || ThreadPermit.current().isLiable(own.byReflection))) {
      setNumber(holder, own.list, rawInt(holder, own.list) | 1 << field.getName().hashCode());
    } else {
      ReflectedFields.write(field, holder);
    }
  }

  /** Null unless the holder has the field, and a shadow for it. */
  private static Shadows.@Nullable Layout layoutFor(Field field, @Nullable Object holder) {
    Class<?> type = field.getDeclaringClass();
    return Modifier.isStatic(field.getModifiers()) || !type.isInstance(holder)
        ? null
        : Shadows.ownOf(type);
  }

  @Override
  protected @Nullable Object onNoRoute(Object receiver, int site) {
    Class<?> type = receiver.getClass();
    Effect effect = ((Call) Site.numbered(site)).effectOn(type);
    if (Backing.isNeverUnloaded(type) && hasRoomForARoute(site)) {
      Shortcut way = effect == null ? null : effect.shortcut();
      List<Backing> chain = way == null ? null : way.backing().chainOf(receiver);
      Pending whole = effect == null ? null : new Pending(effect, null);
      if (way == null || chain == null) {
        Stop none = new Stop(type, -1, null, new long[0], false, -1, false);
        addRoute(site, none, Shortcut.NEVER, whole, null, false);
      } else {
        Stop first = stopsOf(chain);
        Effect rest = way.rest();
        boolean readsAgain = rest != null && way.onlyReads() && Backing.endTellsAll(chain);
        Pending left =
            rest == null || readsAgain ? null : new Pending(rest, way.onlyReads() ? first : null);
        addRoute(site, first, way.start(), whole, left, readsAgain);
      }
    }
    return effect;
  }

  private static Stop stopsOf(List<Backing> chain) {
    Backing own = chain.get(0);
    return new Stop(
        own.type,
        own.link,
        chain.size() == 1 ? null : stopsOf(chain.subList(1, chain.size())),
        own.arrays,
        own.isStampedAsAWrapper(),
        Scratch.sizeOf(own.type),
        Map.class.isAssignableFrom(own.type));
  }

  @Override
  protected @Nullable Object onBefore(
      Object effect, Object receiver, @Nullable Object first, @Nullable Object last) {
    return ((Effect) effect).before(receiver, first, last);
  }

  @Override
  protected Object onCallback(
      Object function, Object call, Object receiver, @Nullable Object first) {
    return ((Effect) call).callback(function, receiver, first);
  }

  @Override
  protected void onAfter(
      @Nullable Object result, Object call, Object receiver, @Nullable Object first) {
    ((Effect) call).after(receiver, first, result);
  }

  @Override
  protected void onFilled(Object result, int site) {
    Callbacks.stampAResult(result, Site.numbered(site));
  }

  @Override
  protected Object onCollectInto(Object supplier, int site) {
    return Callbacks.stampingItsResult((Supplier<?>) supplier, Site.numbered(site));
  }

  @Override
  protected Object onCapture(Object lambda, int site) {
    return ((Closure) Site.numbered(site)).capture(lambda);
  }

  @Override
  protected Object onSerialForm(Object lambda, Object beside) throws ReflectiveOperationException {
    return Closure.serialForm(lambda, beside);
  }

  @Override
  protected @Nullable Runnable onEnterClosure(Object stamp) {
    return Actor.borrow((Stamp) stamp);
  }

  @Override
  protected Runnable onEnterInitialiser(@Nullable Object self) {
    return Initialisation.begin(self);
  }

  @Override
  protected Runnable onEnterVariables(int count, int site) {
    return new Variables(count, Site.numbered(site));
  }

  @Override
  protected void onLoadVariable(Object variables, int slot) {
    ((Variables) variables).load(slot);
  }

  @Override
  protected void onStoreVariable(@Nullable Object value, Object variables, int slot) {
    ((Variables) variables).store(slot, value);
  }

  @Override
  protected void onStepVariable(Object variables, int slot) {
    ((Variables) variables).step(slot);
  }

  @Override
  protected void onEndCall(Object variables) {
    ((Variables) variables).endCall();
  }

  @Override
  protected void onEndStatement(Object variables) {
    ((Variables) variables).endStatement();
  }

  @Override
  protected MethodHandle onReference(MethodHandles.Lookup caller, int site)
      throws ReflectiveOperationException {
    return ((MethodReference) Site.numbered(site)).bridge(caller);
  }

  @Override
  protected void onGiveResult(Object variables) {
    ((Variables) variables).giveResult();
  }

  @Override
  protected long onBeforeMaking(Class<?> type) {
    return ReflectedFields.isWoven(type) ? Custody.reads() : NOT_WOVEN;
  }

  @Override
  protected void onMade(Object object, @Nullable Object @Nullable [] given, long before) {
    Making.made(object, given, before);
  }

  @Override
  protected void onWriteNewField(Object holder, @Nullable Object value, int site) {
    // What is made in no zone is made for a server, whose places have no stamps.
    if (Custody.peekZone() == null) {
      onWriteField(holder, value, site);
    }
  }

  @Override
  protected void onReadEldest(Object map, Map.Entry<?, ?> eldest) {
    Evictions.read(map, eldest);
  }

  @Override
  protected boolean isAMemoizer(Object supplier) {
    return Backing.of(supplier.getClass()).isCache;
  }

  @Override
  protected Runnable onEnterBlindly(int site) {
    Runnable method = (Runnable) Site.numbered(site);
    method.run();
    return method;
  }

  @Override
  protected MethodHandle onFound(MethodHandle plain, Class<?> type, String name, MethodType shape) {
    return NativeHandles.found(plain, type, name, shape);
  }

  @Override
  protected MethodHandle onDowncall(MethodHandle plain) {
    return NativeHandles.foreign(plain);
  }

  @Override
  protected @Nullable Object onEnterGet(Object map) {
    Churn churn = Churn.of(map);
    return churn == null ? null : churn.round();
  }

  @Override
  protected void onLeaveGet(Object map, @Nullable Object key, @Nullable Object round) {
    Actor.pass(Stamps.ofKeySince(map, key, (Churn.Round) round));
  }

  @Override
  protected void onAddKeyInJdk(Object map, @Nullable Object key) {
    Stamps.willAdd(map, key);
  }
}
