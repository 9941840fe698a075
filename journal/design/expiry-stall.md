# The disk stall after expiry starts
