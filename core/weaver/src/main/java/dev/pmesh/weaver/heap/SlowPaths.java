package dev.pmesh.weaver.heap;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What {@link Hooks} leaves to {@link Dispatch}. It is copied with the first. */
abstract class SlowPaths extends Routes {
  protected static final long NOT_WOVEN = Long.MIN_VALUE;

  protected abstract void onReadField(Object holder, int name);

  protected abstract void onWriteField(Object holder, @Nullable Object value, int site);

  protected abstract void onReadShadow(Object holder, Shadow shadow, int name);

  protected abstract @Nullable Permit onNoPermit();

  /** False if the fast paths cannot be let pass it. */
  protected abstract boolean onOwnLabel();

  protected abstract void onBirth(Object holder);

  protected abstract void onAdopt(Object result, boolean withGroups);

  protected abstract @Nullable MethodHandle onLinkField(MethodType shape, String field);

  protected abstract void onSerialise(Object value);

  protected abstract void onRead(Object holder);

  protected abstract void onReadAgain(Object array);

  protected abstract void onStore(Object value);

  protected abstract void onReadArgument(Object argument);

  protected abstract void onWriteArray(Object array, @Nullable Object value, int site);

  protected abstract void onWriteArgument(Object argument, int site);

  protected abstract Object onSerialisable(Object bridged, Object plain, int site);

  protected abstract void onReadInJdk(Object container);

  protected abstract void onReadWrapperInJdk(Object wrapper);

  protected abstract void onReadKeyInJdk(Object map, @Nullable Object key);

  protected abstract void onReadReflected(Field field, @Nullable Object holder);

  protected abstract Runnable onLend(Object argument, int terms, int site, @Nullable Object others);

  protected abstract void onInvokeNative(Member method);

  protected abstract void onShow(Object argument, int site);

  protected abstract void onReflected(Object value, Member source);

  protected abstract void onTakeInJdk(Object item, Object container);

  protected abstract void onWriteInJdk(Object container);

  protected abstract void onWriteKeyInJdk(Object map, @Nullable Object key);

  protected abstract MethodHandle onAccessor(MethodHandle plain);

  protected abstract void onWriteReflected(Field field, @Nullable Object holder);

  /** Gives the call's effect, and makes it a {@link Route} if it can. */
  protected abstract @Nullable Object onNoRoute(Object receiver, int site);

  protected abstract @Nullable Object onBefore(
      Object effect, Object receiver, @Nullable Object first, @Nullable Object last);

  protected abstract Object onCallback(
      Object function, Object call, Object receiver, @Nullable Object first);

  protected abstract void onAfter(
      @Nullable Object result, Object call, Object receiver, @Nullable Object first);

  protected abstract void onFilled(Object result, int site);

  protected abstract Object onCollectInto(Object supplier, int site);

  protected abstract Object onCapture(Object lambda, int site);

  protected abstract Object onSerialForm(Object lambda, Object beside)
      throws ReflectiveOperationException;

  protected abstract @Nullable Runnable onEnterClosure(Object stamp);

  protected abstract Runnable onEnterInitialiser(@Nullable Object self);

  protected abstract Runnable onEnterVariables(int count, int site);

  protected abstract void onLoadVariable(Object variables, int slot);

  protected abstract void onStoreVariable(@Nullable Object value, Object variables, int slot);

  protected abstract void onStepVariable(Object variables, int slot);

  protected abstract void onEndCall(Object variables);

  protected abstract void onEndStatement(Object variables);

  protected abstract MethodHandle onReference(MethodHandles.Lookup caller, int site)
      throws ReflectiveOperationException;

  protected abstract void onGiveResult(Object variables);

  protected abstract long onBeforeMaking(Class<?> type);

  protected abstract void onMade(Object object, @Nullable Object @Nullable [] given, long before);

  protected abstract void onWriteNewField(Object holder, @Nullable Object value, int site);

  protected abstract void onReadEldest(Object map, Map.Entry<?, ?> eldest);

  protected abstract boolean isAMemoizer(Object supplier);

  protected abstract Runnable onEnterBlindly(int site);

  protected abstract MethodHandle onFound(
      MethodHandle plain, Class<?> type, String name, MethodType shape);

  protected abstract MethodHandle onDowncall(MethodHandle plain);

  protected abstract @Nullable Object onEnterGet(Object map);

  protected abstract void onLeaveGet(Object map, @Nullable Object key, @Nullable Object round);

  protected abstract void onAddKeyInJdk(Object map, @Nullable Object key);
}
