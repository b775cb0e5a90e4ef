package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The slow paths of {@link Hooks}. {@link Linkage} makes it a subclass of the copy. */
final class Dispatch extends Hooks implements Memory {
  @Override
  public void start() {
    switchOn();
  }

  @Override
  public boolean isHashed(Object holder) {
    return mayHaveAHash(holder);
  }

  @Override
  public void listAsPlain(int position, Class<?> type, long link) {
    knowAsPlain(position, type, link);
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
  protected void onReadShadow(Object stamps, int name) {
    Actor.takeField((Stamp) stamps, name);
  }

  @Override
  protected void onWriteField(Object holder, @Nullable Object value, int site) {
    if (!(value instanceof Sealed)) {
      Stamps.writeField(holder, (FieldSite) Site.numbered(site));
    }
  }

  @Override
  protected void onRead(Object holder) {
    Actor.take(Stamps.inTheTable(holder));
  }

  @Override
  protected void onReadArgument(Object argument) {
    Backing.readThrough(argument);
  }

  @Override
  protected void onWriteArray(Object array, @Nullable Object value, int site) {
    if (!(value instanceof Sealed)) {
      Stamps.write(array, Site.numbered(site));
    }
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
    Actor.pass(Stamps.inTheTable(container));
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
    Actor.pass(Stamps.ofKey(map, key));
  }

  @Override
  protected void onReadReflected(Field field, @Nullable Object holder) {
    ReflectedFields.read(field, holder);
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
    ReflectedFields.write(field, holder);
  }

  @Override
  protected @Nullable Object onBefore(
      Object receiver, @Nullable Object first, @Nullable Object last, int site) {
    Effect effect = Call.effectAt(site, receiver.getClass());
    return effect == null ? null : effect.before(receiver, first, last);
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
