package dev.pmesh.weaver.heap;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.slf4j.LoggerFactory;

/** Puts the barriers in one class. */
final class ClassWeaver {
  private ClassWeaver() {}

  /** Null if the class is to stay as it is. */
  static byte @Nullable [] weave(byte[] file, ClassLoader loader, @Nullable Class<?> loaded)
      throws AnalyzerException {
    List<String> tooLarge = new ArrayList<>();
    while (true) {
      ClassNode type = Code.parse(file, ClassReader.EXPAND_FRAMES);
      // The flight recorder has the JVM keep the woven form of an event's class as its original.
      if (ShadowWeaver.isIn(type) || Outline.define(type, loader) == null) {
        return null;
      }
      boolean shadowed =
          loaded == null ? ShadowWeaver.isNeededBy(type) : Shadows.offsetIn(loaded) != Shadows.NONE;
      if (shadowed) {
        ShadowWeaver.addTheFields(type);
      }
      weave(type, loader, tooLarge);
      NativeCall.wrapOverrides(type, loader, loaded);
      if (shadowed) {
        ShadowWeaver.addTheMethods(type);
      }
      if (loaded != null) {
        Code.prepareToRedefine(type);
        Code.restoreParameterNames(type, loader);
      }
      try {
        return Code.write(type);
      } catch (MethodTooLargeException e) {
        String method = e.getMethodName() + e.getDescriptor();
        if (tooLarge.contains(method)) {
          throw e; // It has no room even for a BlindRun.
        }
        tooLarge.add(method);
        LoggerFactory.getLogger(ClassWeaver.class)
            .warn(
                "{}.{} is too large for the heap's barriers, so each run gives all work the label of"
                    + " all that the process has held. Split it.",
                type.name.replace('/', '.'),
                e.getMethodName());
      }
    }
  }

  private static void weave(ClassNode type, ClassLoader loader, List<String> tooLarge)
      throws AnalyzerException {
    List<Body> constructors = new ArrayList<>();
    boolean stampsItself =
        type.fields.stream().anyMatch(field -> FieldWeaver.isCaptured(field.name));
    boolean madeInScopes =
        type.methods.stream()
            .filter(method -> method.name.equals(Code.CONSTRUCTOR))
            .anyMatch(method -> VariableWeaver.isNeededBy(method, loader));
    for (MethodNode method : type.methods) {
      if (method.instructions.size() == 0) {
        continue;
      }
      Body body = new Body(type, method, loader);
      if (tooLarge.contains(method.name + method.desc)) {
        BlindRun.weave(body);
        continue;
      }
      if (!HeapBarriers.areInCode()) {
        weaveOnlyTheWaysOut(body);
        continue;
      }
      VariableWeaver.weave(body);
      if (body.isConstructor()) {
        constructors.add(body);
      } else {
        stampsItself |= InitialiserWeaver.weave(body) && !body.isStatic();
      }
      FieldWeaver fields = new FieldWeaver(body, madeInScopes);
      List<LoopWeaver> loops = LoopWeaver.prepare(body, fields);
      CallWeaver.prepare(body);
      for (Body.Step step : body.steps) {
        fields.weave(step);
        CallWeaver.weave(body, step, body.position(step));
        LambdaWeaver.weave(body, step);
        Evictions.weave(body, step);
        Births.weave(body, step);
      }
      body.finish();
      loops.forEach(LoopWeaver::weave);
    }
    if (stampsItself) {
      constructors.forEach(body -> new FieldWeaver(body, madeInScopes).stampTheNewObject());
    }
  }

  /** Native code is an exit, and advice in libraries asks whether woven code called it. */
  private static void weaveOnlyTheWaysOut(Body body) {
    CallWeaver.prepare(body);
    for (Body.Step step : body.steps) {
      CallWeaver.weave(body, step, body.position(step));
      LambdaWeaver.weave(body, step);
    }
    body.finish();
  }
}
