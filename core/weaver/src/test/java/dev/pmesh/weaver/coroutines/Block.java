package dev.pmesh.weaver.coroutines;

import kotlin.ResultKt;
import kotlin.Unit;
import kotlin.coroutines.Continuation;
import kotlin.coroutines.intrinsics.IntrinsicsKt;
import kotlin.coroutines.jvm.internal.SuspendLambda;
import kotlin.jvm.functions.Function2;
import kotlinx.coroutines.CoroutineScope;

/** A suspending lambda, as Kotlin compiles it. Each line is given the result of the one before. */
final class Block extends SuspendLambda
    implements Function2<CoroutineScope, Continuation<? super Object>, Object> {
  interface Line {
    Object run(Object before, Continuation<Object> rest);
  }

  private final Line[] lines;
  private int next;

  private Block(Line[] lines, Continuation<Object> completion) {
    super(2, completion);
    this.lines = lines;
  }

  static Block of(Line... lines) {
    return new Block(lines, null);
  }

  static Line plain(Runnable step) {
    return (before, rest) -> {
      step.run();
      return Unit.INSTANCE;
    };
  }

  @Override
  @SuppressWarnings("unchecked")
  public Continuation<Unit> create(Object scope, Continuation<?> completion) {
    return (Continuation<Unit>)
        (Continuation<?>) new Block(lines, (Continuation<Object>) completion);
  }

  @Override
  public Object invoke(CoroutineScope scope, Continuation<? super Object> completion) {
    return ((Block) (Object) create(scope, completion)).invokeSuspend(Unit.INSTANCE);
  }

  @Override
  protected Object invokeSuspend(Object resumedWith) {
    ResultKt.throwOnFailure(resumedWith);
    Object result = resumedWith;
    while (result != IntrinsicsKt.getCOROUTINE_SUSPENDED() && next < lines.length) {
      result = lines[next++].run(result, this);
    }
    return result;
  }
}
