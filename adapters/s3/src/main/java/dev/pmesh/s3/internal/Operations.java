package dev.pmesh.s3.internal;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Request;

/** Finds a client's method by its request's class. The SDK names them alike. */
final class Operations {
  private static final ClassValue<String> NAMES =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> request) {
          String name = request.getSimpleName().replaceFirst("Request$", "");
          return Character.toLowerCase(name.charAt(0)) + name.substring(1);
        }
      };

  private Operations() {}

  static String name(Class<?> request) {
    return NAMES.get(request);
  }

  /** Calls the client's method for a request, with the further argument if it is given a type. */
  static Object call(
      Class<?> api,
      Object client,
      S3Request request,
      @Nullable Class<?> type,
      @Nullable Object more) {
    Class<?> own = request.getClass();
    try {
      return type == null
          ? invoke(api.getMethod(name(own), own), client, request)
          : invoke(api.getMethod(name(own), own, type), client, request, more);
    } catch (NoSuchMethodException e) {
      throw new LinkageError("the AWS SDK has no method for " + own.getSimpleName(), e);
    }
  }

  static Object invoke(Method method, Object client, @Nullable Object... arguments) {
    try {
      return method.invoke(client, arguments);
    } catch (InvocationTargetException e) {
      throw Stages.unchecked(e.getCause());
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call " + method, e);
    }
  }
}
