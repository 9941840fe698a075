# Requests arrive 200 at a time, as from a switch that forwards in batches.
batch_size: 200
