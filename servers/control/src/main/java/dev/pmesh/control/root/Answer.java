package dev.pmesh.control.root;

import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;

/** A unary call's answer, as a future. */
final class Answer<T> extends CompletableFuture<T> implements StreamObserver<T> {
  @Override
  public void onNext(T answer) {
    complete(answer);
  }

  @Override
  public void onError(Throwable failure) {
    completeExceptionally(failure);
  }

  @Override
  public void onCompleted() {
    // The answer came first.
  }
}
